cmake_minimum_required(VERSION 3.20)
project(Tenure VERSION 0.5.1 LANGUAGES C CXX)

option(TENURE_TESTS "Build the tests and tools, which need GoogleTest" OFF)
set(TENURE_PROTO_DIR "${PROJECT_SOURCE_DIR}/../protocol/src/main/protobuf"
    CACHE PATH "The folder that holds tenure/client.proto")

if(NOT CMAKE_BUILD_TYPE AND CMAKE_SOURCE_DIR STREQUAL PROJECT_SOURCE_DIR)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
# A copy of its own. The game's may be freed at exit, before a global client has made its last saves.
option(TENURE_STATIC_OPENSSL "Turn off only if the game is linked to this library, and does not load it later" ON)
set(OPENSSL_USE_STATIC_LIBS ${TENURE_STATIC_OPENSSL})
# An older build in the same folder has cached the shared ones.
unset(OPENSSL_CRYPTO_LIBRARY CACHE)
unset(OPENSSL_SSL_LIBRARY CACHE)
find_package(OpenSSL 1.1.1 REQUIRED)
# From release 22, only protobuf's own package knows what it must be linked with.
find_package(Protobuf CONFIG QUIET)
if(NOT Protobuf_FOUND)
  find_package(Protobuf 3.15 REQUIRED)
endif()
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)

# The lite runtime registers no names, so the game may load the same schema itself.
set(generated "${PROJECT_BINARY_DIR}/generated")
file(MAKE_DIRECTORY "${generated}")
add_custom_command(
  OUTPUT "${generated}/tenure/client.pb.cc" "${generated}/tenure/client.pb.h"
  COMMAND protobuf::protoc "--cpp_out=lite:${generated}" -I "${TENURE_PROTO_DIR}" tenure/client.proto
  DEPENDS "${TENURE_PROTO_DIR}/tenure/client.proto"
  VERBATIM)

# The protocol's logic. It has no sockets, clocks or threads.
file(GLOB core_sources CONFIGURE_DEPENDS src/core/*.cpp)
add_library(tenure_core STATIC ${core_sources} "${generated}/tenure/client.pb.cc")
target_include_directories(tenure_core PUBLIC src)
target_include_directories(tenure_core SYSTEM PUBLIC "${generated}")
target_link_libraries(tenure_core PUBLIC protobuf::libprotobuf-lite ZLIB::ZLIB Threads::Threads)
if(WIN32)
  target_compile_definitions(tenure_core PUBLIC NOMINMAX WIN32_LEAN_AND_MEAN _WIN32_WINNT=0x0A00)
endif()

# Sockets, TLS, names and clocks.
file(GLOB net_sources CONFIGURE_DEPENDS src/net/*.cpp)
add_library(tenure_net STATIC ${net_sources})
target_include_directories(tenure_net SYSTEM PUBLIC "${ASIO_INCLUDE_DIR}")
target_link_libraries(tenure_net PUBLIC tenure_core OpenSSL::SSL)
if(WIN32)
  target_link_libraries(tenure_net PUBLIC ws2_32 mswsock)
endif()

# The C interface.
file(GLOB api_sources CONFIGURE_DEPENDS src/api/*.cpp)
add_library(tenure SHARED ${api_sources})
add_library(Tenure::tenure ALIAS tenure)
target_include_directories(tenure PUBLIC
  "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>" "$<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>")
target_compile_definitions(tenure PRIVATE TENURE_BUILDING TENURE_RELEASE="${PROJECT_VERSION}")
target_link_libraries(tenure PRIVATE tenure_net)
set_target_properties(tenure PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION 0)
if(CMAKE_SYSTEM_NAME STREQUAL Linux)
  # It is never unloaded, since the look-up of a name may outlast its client.
  target_link_options(tenure PRIVATE
    "LINKER:--version-script=${PROJECT_SOURCE_DIR}/src/exports.map" "LINKER:-z,nodelete")
endif()

enable_testing()
add_subdirectory(cpp)
if(TENURE_TESTS)
  add_subdirectory(test)
endif()

set(package_dir "${CMAKE_INSTALL_LIBDIR}/cmake/Tenure")
write_basic_package_version_file(TenureConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS tenure EXPORT TenureTargets)
install(DIRECTORY include/ TYPE INCLUDE)
install(EXPORT TenureTargets NAMESPACE Tenure:: FILE TenureConfig.cmake DESTINATION "${package_dir}")
install(FILES "${PROJECT_BINARY_DIR}/TenureConfigVersion.cmake" DESTINATION "${package_dir}")
