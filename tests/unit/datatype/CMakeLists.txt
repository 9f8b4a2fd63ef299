libra_add_test(datatype_test libra_datatype external::rapidcheck)
