# The C++ layer, which is headers only.
add_library(tenure_cpp INTERFACE)
add_library(Tenure::cpp ALIAS tenure_cpp)
set_target_properties(tenure_cpp PROPERTIES EXPORT_NAME cpp)
target_compile_features(tenure_cpp INTERFACE cxx_std_17)
target_include_directories(tenure_cpp INTERFACE "$<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>")
target_link_libraries(tenure_cpp INTERFACE tenure)

install(TARGETS tenure_cpp EXPORT TenureTargets)
install(DIRECTORY include/ TYPE INCLUDE)
