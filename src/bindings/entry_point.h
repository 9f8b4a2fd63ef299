// What the generated entry points use.
#pragma once

#include "bindings/buffer_arguments.h"
#include "bindings/communicator_handles.h"
#include "bindings/error_dispatch.h"
#include "bindings/file_handles.h"
#include "bindings/info_handles.h"
#include "bindings/library_state.h"
#include "bindings/request_handles.h"
#include "bindings/window_handles.h"
