# A late wait missed a signal if its instance had had a later one

**How it showed.** A suspended instance has a result queued that leads it to throw a signal. Two signals of another name are then sent, and a second instance has a wait only for the later one.
After the resumption, the throw leads that instance to a wait which counts from before both. It never got the first, which P3 owes it. Nor did it get a signal that had been queued for an earlier wait, and had found that gone.

**Cause.** An instance had one mark for each name, and everything before it counted as had.

**Fix.** The mark has gaps, which are rows. A fan-out knows the serial of its name's previous signal, so an instance that gets every signal writes no further gap. The first gap has no row until a second signal comes, so the main job writes what it did.
A signal that finds no wait is given back, and joins the gap before it.

A bounded list of spans in the mark's row would still lose signals beyond its bound. A row for each signal would cost every loop a write more for each delivery.

**Test.** `TestALateWaitCollectsEachSignalThatItsInstanceHadNoWaitFor`, which tries all 32 patterns of five signals, and `TestALateWaitCollectsTheSignalsThatAnEarlierOneLeft` fail without the fix.

**Cost.** A delivery reads the mark once more. An instance that gets only some signals of a name keeps a small row for each gap until it is deleted.
