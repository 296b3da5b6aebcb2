convoy_test(studio convoy_studio)
