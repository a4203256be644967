gimbal_layer(base fmt::fmt absl::statusor absl::strings absl::flat_hash_map absl::flat_hash_set
             absl::btree absl::inlined_vector absl::function_ref Threads::Threads)
target_compile_definitions(gimbal_base PRIVATE GIMBAL_VERSION="${PROJECT_VERSION}")
