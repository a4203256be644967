gimbal_layer(record gimbal_base xxhash)
