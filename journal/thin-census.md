# A census that liars may be half of

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

A fence is sound if liars are a minority of the readings in it. I had taken any majority of the island for that. But liars
need not relay. In a chain of five, two liars that pass on only each other give their neighbor three readings of five. Its
share estimate went for 5.0, and it steered itself to −1.49. The fuzzer found a mild case, and an attack written against
the code found this one.

The opposite error is more common. Most censuses that lack nodes are honest: a crash, a cut, an isolation. Doubting them
breaks `agreement`.

## Options

| rule | what broke it |
|---|---|
| Trust a majority. Trust a minority if it is near and some neighbor hides nothing (c892c94). | The chain above. And an honest neighbor that quotes a silent liar looks as if it hid one, so honest pieces never agreed. |
| Pass over one census whose fence opens between equal halves (08a1b4a). | The hidden node stays hidden. It only delayed the break by 8 rounds. |
| Treat small even majorities as minorities (20e7d5d). | Odd counts. |
| Trust nine readings or more unless the halves are torn apart (a264c5c). | Five liars of nine put both ends of the fence on their value, which does not look torn. |
| Ask where the largest minority of the *whole island* could put the fence. | Shipped. It has no special cases, and honest partial censuses pass as soon as their shares are close. |

A majority of 24 or more is taken as secure all the same. Large islands are slow to bring their shares together, and a far
node that is wary meanwhile missed round 200. Twelve liars that hide half of an island would get through.

## Believing late

An honest piece must agree by round 200, so it can wait until about then. The judge therefore excuses an outnumbered piece
only after 180 rounds. The controller waits 150 from the first census that is not secure, since that census can come 40
rounds after the cut. Shares always wait, because honest ones meet physically and need no fence. Voltages never meet, and
a piece without a fence has estimates 0.05 apart, so a voltage that fits the last secure census is believed at once.

That leaves a gap on purpose. A compromised partner can take a node 0.0001 to 0.001 out of range in the first 180 rounds,
by the scenarios that I traced. The last four campaigns of 5,000 had 1, 1, 2 and 7 breaks of `range`, the largest by 0.009. I
have not traced the seven.

## Wrong guess

I first charged every step toward such a census against the leash. Restoring the voltage is worth 0.6 of share in setpoint,
so it used the leash up, and in islands of five to eleven with one isolated node an honest outlier stopped for good.

## Leaving out readings, not the census

With surveys in place (surveys.md), 14 of 33 remaining failures that I plotted were one thing. Stealth liars hid the island
and claimed a share higher by 1.0. Their victims followed for 0.7, dragged the rest of the grid along, and snapped back.

| rule | outcome |
|---|---|
| Follow only for 120 rounds after the node felt a jump (2dbe314). | Victims' moves are jumps to each other, so the window never closed. |
| Drop the far readings and use the rest (fc57b49). | Most such runs became calm, and honest piece-mates still agree. But an honest node 0.4 to 1.0 from its piece now stayed there for good, in 4 of 9,000 seeds. |
| Also show far readings for four censuses after a shock, and for as long as the gap closes. | Shipped. A shock is a start, a jump of 0.05, or more nodes that can move. |

The leash counted commanded steps, and ran out on an honest node that others had pushed away. It now measures the node's own
share from where it last rested, so going back is always free.

No threshold is right. At 0.5 for "far", liars take estimates further out of range; at 0.3, honest nodes are stranded.
Either fails about as many hard seeds (47 and 45 of 153), and 0.35 is a guess between them.

Letting a node follow five agreeing readings of a majority freely mended one seed, and let five liars of eleven lead their
victim to 1.4. A kept test caught it. It now applies only within 0.25.
