# When training does not help

## The problem

`train` chose the best of three methods by the hidden flags that each found, and never asked whether the built-in model found more. With a few dozen flags [a trained model was no better on average](learning-from-nothing.md#result), and once took recall from .97 to .37.

## Options

We trained on 89 networks without fields, of 10,000 to 30,000 subscribers and 4 to 118 flags, and on 36 that were five times as large, with 32 to 683. They were usual worlds, varied worlds and societies, with seeds from 9,001 and 9,101.
The figures are the change from the built-in model in true recall, at one false alarm in a thousand. The gain is the difference in mean recall of hidden flags, times the number of flags. **The same networks chose the limit.**

| The trained model is kept | Small: mean | The worst | Lost over .1 | Kept | Large: mean | The worst | Lost over .1 | Kept |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Always | +.001 | -.60 | 13 | 89 | +.047 | -.59 | 4 | 36 |
| Unless it finds fewer | +.006 | -.60 | 9 | 64 | +.041 | -.59 | 4 | 34 |
| If it gains one flag | +.019 | -.41 | 3 | 24 | +.043 | -.59 | 3 | 31 |
| **If it gains two** | +.028 | -.10 | 0 | 16 | +.047 | -.59 | 3 | 27 |
| If it gains three | +.021 | -.10 | 0 | 8 | +.033 | -.59 | 3 | 25 |

We expected "unless it finds fewer" to do. It does not, since the worst models tied with the built-in one.

With clearances a tie is enough, because they teach what recall of flags cannot show. That was not measured. From outcomes the truth is known, so the trained model is kept unless its recall at one false alarm in a thousand is lower.

## What remains

Three of the large networks still lost over .1. The two worst were societies, in which a fresh model found far more hidden flags and far less fraud. We take it that their mistaken flags lie on honest groups, which no trial on flags can tell from rings. A review can.
