convoy_test(room convoy_room)
