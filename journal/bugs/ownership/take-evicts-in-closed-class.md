# A distant take evicted an owner after its class was closed

**Found by** a model tester's reading, and then shown in the simulator. The take was refused in the end, but the owner had lost its object.

**Cause.** A claim looked at its class only before its grant. A search asks the holder again every second or so, and one of those asks evicts.

**Fix.** `Search` looks before each ask.

**Test.** `ClosedClassTest.aDistantTakeThatIsUnderWayEvictsNobody`.
