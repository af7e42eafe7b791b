# An erasure went by the operator's clock

**Found by** a model tester. With a clock behind, a base kept the erased state. With one ahead, it dropped the next object of that name.

**Cause.** A base's rows had no generation, so the erasure's time was compared with the base's.

**Fix.** Each row holds the number of its name's next erasure. Bases of 0.4.0 still go by the time.

**Test.** `SoundnessTest.anErasureAppliesToTheBasesBeforeItWhateverTheClocksSay`.
