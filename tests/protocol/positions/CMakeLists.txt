convoy_test(record convoy_positions)
