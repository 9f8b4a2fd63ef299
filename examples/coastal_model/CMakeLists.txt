# The numerical part makes no MPI call, so unit tests can link it.
add_library(coastal_numerics STATIC coast.cpp diagnostics.cpp flow.cpp grid.cpp transport.cpp)
target_include_directories(coastal_numerics INTERFACE ${PROJECT_SOURCE_DIR}/examples)
target_compile_options(coastal_numerics PRIVATE -O3)

add_library(coastal_application OBJECT checkpoints.cpp halo_exchange.cpp history.cpp image.cpp main.cpp
            netcdf_header.cpp options.cpp simulation.cpp timeline.cpp)
target_link_libraries(coastal_application PUBLIC coastal_numerics mpi_abi external::png)

add_executable(coastal_model)
target_link_libraries(coastal_model PRIVATE coastal_application)
set_target_properties(coastal_model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
