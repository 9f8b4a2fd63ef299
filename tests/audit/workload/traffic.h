// The communication of one step. A send is recorded before its call and a receive after it.
#pragma once

#include "model.h"

namespace audit {

void exchange_messages(Model& model);
void run_collectives(Model& model);
void run_node_collectives(const Model& model, int call_count);

}  // namespace audit
