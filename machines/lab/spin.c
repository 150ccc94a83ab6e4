int main(){for(;;)__builtin_ia32_pause();}
