import subprocess,glob
def path(n):
    f=glob.glob(f'*/src/**/{n}.java',recursive=True) if '.' not in n else [n]
    assert len(f)==1,(n,f); return f[0]
def sub(n,*pairs):
    p=path(n); s=open(p).read()
    for a,b in zip(pairs[::2],pairs[1::2]):
        assert a in s,(n,a); s=s.replace(a,b,1)
    open(p,'w').write(s)
def imp(n,*names):
    sub(n,'\nimport ','\n'+''.join(f'import {x};\n' for x in names)+'import ')
