libra_add_test(storage_test libra_storage external::rapidcheck)
