# Clipping or dropping a neighbor's value

This describes the census, which [one small law](small-law.md) replaced. Its code and experiments are at 199df50.

## The problem

W-MSR drops the `f` highest and lowest neighbors. On a graph of degree 3 that leaves one neighbor in
three, and the bundled `split` shows two halves that drop each other for ever. The shipped rule clips
instead: a value that too few others back still pulls, as far as it is backed.

## Options

`python -m experiments.dropping`, at 90d324e. Only `Screened.rule` differs; census, bounds and screen stay.

1. *clip*, as shipped.
2. *drop extremes*, which is W-MSR.
3. *drop unbacked*: only the values that 1 would have clipped go.

Rounds until estimates agree and until the grid is right, over 20 seeds with two load steps each, at 5%
loss. The last column is the worst in any quiet round.

| island | rule | agree: median | max | right: median | max | runs broken | peak share | estimates apart |
|---|---|---|---|---|---|---|---|---|
| degree 3 to 6 | clip | 31 | 42 | 26 | 30 | 0 of 20 | 0.9890 | 0.0009 |
| degree 3 to 6 | drop extremes | 31 | 42 | 26 | 31 | 0 of 20 | 0.9874 | 0.0009 |
| degree 3 to 6 | drop unbacked | 33 | 42 | 26 | 31 | 0 of 20 | 0.9893 | 0.0010 |
| degree 3 | clip | 38 | 43 | 27 | 32 | 0 of 20 | 0.9755 | 0.0011 |
| degree 3 | drop extremes | 38 | 44 | 27 | 33 | 0 of 20 | 0.9719 | 0.0011 |
| degree 3 | drop unbacked | 38 | 44 | 27 | 33 | 0 of 20 | 0.9794 | 0.0011 |
| ladder of 16 | clip | 39 | 43 | 28 | 38 | 0 of 20 | 0.9830 | 0.0009 |
| ladder of 16 | drop extremes | 39 | 44 | 28 | 38 | 0 of 20 | 0.9829 | 0.0009 |
| ladder of 16 | drop unbacked | 39 | 43 | 28 | 38 | 0 of 20 | 0.9825 | 0.0010 |

With three stealth colluders on degree-3 islands, in 12 runs of 4,300 rounds each:

| rule | agree: median | max | right: median | max | mean voltage moved | spread added |
|---|---|---|---|---|---|---|
| clip | 38 | 87 | 45 | 72 | 0.0014 | 0.0024 |
| drop extremes | 38 | 85 | 45 | 72 | 0.0013 | 0.0024 |
| drop unbacked | 38 | 86 | 45 | 72 | 0.0013 | 0.0024 |

## The choice

It is a tie, and clipping stays. It is continuous in its inputs, and a lone link between two groups still
carries something, which should matter where no census gets through. That case was not measured.

## Wrong guess

I expected dropping to split the ladder, as `trim` does. It does not, because every node's input is
already tied to the census mean. The census makes a weak graph agree. Clipping gets no credit for it.
