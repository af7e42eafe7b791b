# After `--keep-older`, a name that the copies lacked repeated its epochs

**Found by** a tester of the rebuild, a model.

**How it showed.** In a group of one, names that were created while the survivor was down were `NOT_FOUND`, and `create` granted an epoch that another session had had.

**Cause.** The directory is written off there, so such a name counts as new, and a new object began in era 0.

**Fix.** In a class of which older copies were kept, a new object begins in the present era.

**Not taken.** Saying `LOST`: no host can tell such a name from a new one, so every new name of that class would be `LOST` for ever. The operator has agreed to
go on without the missing writes, and the creation is one.

**Cost.** None.

**Test.** `RebuildTest.aNameThatTheKeptCopiesLack…`.
