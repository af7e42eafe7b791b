cmake_minimum_required(VERSION 3.20)
project(GameServer LANGUAGES CXX)

find_package(Tenure 0.4 REQUIRED)
add_executable(game_server game_server.cpp)
target_link_libraries(game_server PRIVATE Tenure::cpp)
