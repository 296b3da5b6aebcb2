convoy_test(search convoy_search)
