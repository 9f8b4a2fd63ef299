#include "launcher/binding_syntax.h"

#include <CLI/StringTools.hpp>
#include <algorithm>

#include "launcher/host_list.h"
#include "launcher/parse_number.h"

namespace libra {
namespace {

std::optional<BindingUnit> find_binding_unit(const std::string& name) {
  if (name == "socket") return BindingUnit::kPackage;
  if (name == "board") return BindingUnit::kNone;
  const auto* position = std::ranges::find(kBindingUnitNames, name);
  if (position == kBindingUnitNames.end()) return std::nullopt;
  return static_cast<BindingUnit>(position - kBindingUnitNames.begin());
}

}  // namespace

BindingPolicy parse_binding_policy(const std::string& text) {
  const std::vector<std::string> fields = split_text(CLI::detail::to_lower(text), ":,");
  const std::optional<BindingUnit> unit = fields.empty() ? std::nullopt : find_binding_unit(fields.front());
  if (!unit) {
    throw_error(ErrorClass::kArgument, "--bind-to={} is not one of {}", text,
                CLI::detail::join(kBindingUnitNames, ", "));
  }
  if (text.ends_with(':')) throw_error(ErrorClass::kArgument, "--bind-to={} has an empty count", text);
  BindingPolicy policy{*unit};
  for (const std::string& field : std::span(fields).subspan(1)) {
    if (field == "overload-allowed") continue;
    policy.unit_count = parse_count(format_text("--bind-to={}: count", text), field, 1);
  }
  return policy;
}

MappingPolicy parse_mapping_policy(const std::string& text) {
  const std::vector<std::string> fields = split_text(CLI::detail::to_lower(text), ":,");
  MappingPolicy policy;
  const std::string domain_name = fields.size() >= 3 && fields[0] == "ppr" ? fields[2] : "";
  if (domain_name == "node") {
    policy.ranks_per_node = parse_count("--map-by: ppr", fields[1], 1);
  } else if (const auto domain = find_binding_unit(domain_name); domain > BindingUnit::kNone) {
    policy.domain_mapping = {*domain, parse_count("--map-by: ppr", fields[1], 1)};
  } else if (!text.starts_with(':') && (fields.empty() || (fields[0] != "slot" && !find_binding_unit(fields[0])))) {
    throw_error(ErrorClass::kArgument, "--map-by={} is not supported; use --ranks-per-node", text);
  }
  for (const std::string& field : fields) {
    if (field.starts_with("pe=")) policy.cores_per_rank = parse_count("--map-by: PE", field.substr(3), 1);
  }
  return policy;
}

}  // namespace libra
