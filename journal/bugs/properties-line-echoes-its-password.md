# A badly written line of Kafka's properties was echoed with its password

## How it showed

With the line `sasl.password: hunter2==`, a coordinator ended with `No such configuration property: "sasl.password: hunter2"`.

## Cause

The line was split at its first `=`, and the library repeats a name or a value that it cannot use.

## Fix

Each line is tried on the library as the file is read, and one that fails is named by its number alone. So is one whose value has swallowed a line with a password.

## Test

`secrets::a_badly_written_property_is_named_by_its_line_alone`, in `operations`, failed before the fix.

## Cost

The error no longer says what is wrong with the line.

The first version of the fix refused any value with `.password` in it, a valid password too. It now looks for that name followed by `=`, `:` or a space
(`secrets::a_password_may_look_like_the_name_of_a_property`).

A model that read the code later found that the library looks at `sasl.mechanism` only when it makes a client, and then repeats it: `Unsupported SASL mechanism: hunter2`. That value is now checked against the five mechanisms as the file is read, and the same test has such a line.
