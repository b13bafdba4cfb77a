# Where the time goes on 400 machines

Date: 2027-01-10

## The questions

These were written before the machines were started. One machine cannot answer them: its loopback has no delay, its cores have one speed, and 400 nodes do not fit on it.

1. At full size, how far is the main job from the least processor time and the least latency that this hardware allows?
2. What do the machines spend their time on, which finish last, and why?
3. Does overload end within 10 s, with no timer over 5 s late? An earlier build collapsed at this size.
4. Is the second path of urgent messages worth its bytes at 3.5 hops? On 48 machines it was not.

Twelve machines run beside the 400, because the hosts' noise changes within minutes. Six machines rehearse the scripts first.
