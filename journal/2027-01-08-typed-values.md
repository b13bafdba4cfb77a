# Reading what people type

Date: 2027-01-08
Status: current

## The problem

In a task's form, `1,250.50` was stored as 1.25 and `25/03/2027` as a day in 2029. Reading form-js showed more of the
kind: it drops keys that do not fit a number, rounds 10:20 down to 10:15, takes "3:30 p.m." for the morning, and submits
null for a date without its time. On the command line, any mistake in JSON got one message without a position.

## The rule

A text with one meaning gives that value. Any other stays in its field, with an error that says what to write.

## Options

- **Check the values at submission.** That cannot work, because the text is gone by then.
- **Intercept the events of the number field.** form-js writes its own text back whenever it draws. So numbers use its text
  field, with our parser behind it. They lose their arrows.
- **Use the browser's own date and time inputs.** They would take the place of the calendar and the list of times, and
  make their own guesses at typed digits. We kept the fields of form-js, and give them only text that we have read.
- **Read `1,250` by the browser's language.** Many people who write a decimal comma have an English browser, and a wrong
  guess is off by a factor of a thousand. It is an error in every language.
- **Accept trailing commas and comments in JSON.** A form would then deploy that other programs cannot read. `jsonfile`
  names the cause instead. A byte order mark has one meaning, so it is decoded.

## What a form may use

A file picker cannot work with any client, because Millrace stores no documents, so a deployment refuses it. A frame or
an image from another site fails only in the console, and users may show their forms themselves, so those are warnings.
Only a deployment checks a form. Stored forms therefore still open, with the picker disabled.
