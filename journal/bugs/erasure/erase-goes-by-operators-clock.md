# An erasure went by the operator's clock

**Found by** a model tester. With a clock behind, a base kept the erased state. With one ahead, it dropped the next object of that name.

**Cause.** A base's rows had no generation, so the erasure's time was compared with the base's.

**Fix.** Each row holds its object's generation, as the cut gives it. Bases of 0.4.0 still go by the time.

**Test.** `SoundnessTest.anErasureAppliesToTheBasesBeforeItWhateverTheClocksSay`.

**Tried first.** Counting the name's erasures before the cut. That hid an object that was erased and made anew between the count and the cut.
