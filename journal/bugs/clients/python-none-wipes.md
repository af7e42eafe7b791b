# Python's `write(None)` emptied the object

A model tester passed on the result of an encoder that returned nothing. The write succeeded, with no bytes.

**Cause.** Protobuf takes `None` for a field that is not set.

**Fix.** Both kinds of write raise `TypeError` for anything but bytes, and the object stays owned. There is no cost.

**Test.** `test_none_is_not_saved_as_an_empty_state`.
