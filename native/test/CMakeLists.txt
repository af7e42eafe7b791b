find_package(GTest REQUIRED)
include(GoogleTest)

add_library(tenure_rig STATIC kit/model_cluster.cpp kit/rig.cpp)
target_include_directories(tenure_rig PUBLIC .)
target_link_libraries(tenure_rig PUBLIC tenure_core)

add_library(tenure_stub STATIC kit/stub_host.cpp)
target_link_libraries(tenure_stub PUBLIC tenure_rig tenure_net)

# On simulated time.
file(GLOB core_tests CONFIGURE_DEPENDS core/*.cpp)
add_executable(core_test ${core_tests})
target_link_libraries(core_test tenure_rig GTest::gtest_main)
gtest_discover_tests(core_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS one_thread)

# Through the C interface and the C++ layer, with real threads and sockets.
file(GLOB api_tests CONFIGURE_DEPENDS api/*.cpp)
add_executable(api_test ${api_tests})
target_link_libraries(api_test tenure_cpp tenure_stub GTest::gtest_main)
gtest_discover_tests(api_test DISCOVERY_MODE PRE_TEST)

add_executable(adapter ../tools/adapter.cpp)
target_include_directories(adapter PRIVATE .)
target_link_libraries(adapter tenure_cpp)

# As many engines would build it.
add_executable(example ../../examples/cpp/game_server.cpp)
target_compile_options(example PRIVATE "$<$<CXX_COMPILER_ID:Clang,GNU>:-fno-exceptions;-fno-rtti>")
target_link_libraries(example tenure_cpp)

foreach(tool bench players)
  add_executable(${tool} ../tools/${tool}.cpp)
  target_link_libraries(${tool} tenure_cpp tenure_stub)
endforeach()

if(CMAKE_CXX_FLAGS MATCHES fuzzer-no-link)
  foreach(fuzzer fuzz_frames fuzz_answers)
    add_executable(${fuzzer} fuzz/${fuzzer}.cpp)
    target_link_libraries(${fuzzer} tenure_rig)
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${fuzzer} COMMAND ${fuzzer} -max_total_time=5 -close_fd_mask=2)
  endforeach()
endif()
