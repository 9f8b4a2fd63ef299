// The two forms of the report that docs/report.md describes.
#pragma once

#include "base/placement.h"
#include "profile/job_profile.h"

namespace libra {

// Returns lines without a final newline.
std::string format_profile_text(const JobProfile& profile, const Placement& placement);

std::string format_profile_json(const JobProfile& profile, const Placement& placement, int exit_status,
                                const std::string& network_description = {});

}  // namespace libra
