gimbal_layer(store gimbal_base xxhash)
